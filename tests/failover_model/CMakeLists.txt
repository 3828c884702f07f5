if(STRAKE_SANITIZE)
  return()  # The search runs none of the product's code.
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(strake-failover-model ${sources})
target_link_libraries(strake-failover-model PRIVATE Boost::headers CLI11::CLI11 fmt::fmt)

# Declares a search whose verdict must match `verdict`.
function(search name verdict)
  add_test(NAME FailoverModel.${name} COMMAND strake-failover-model ${ARGN})
  set_tests_properties(FailoverModel.${name} PROPERTIES
    LABELS simulated PASS_REGULAR_EXPRESSION "states: ${verdict}")
endfunction()

# Declares two searches with the same bounds: one is sound, and one lacks `rule` and loses a record.
# The bounds leave out the steps that this loss has no use for. They must leave out the same for each
# member, since the search merges states that differ only in names.
function(needed rule name)
  search(${name} "no breach" ${ARGN})
  search(${name}.FailsWithoutItsRule "an acknowledged record is lost" --without ${rule} ${ARGN})
endfunction()

search(ServiceResumes "no breach" --records 1 --progress)
search(ServiceResumesWithAnyTwo "no breach" --records 1 --progress --any-two --omit only)
search(ServiceResumesWhileTheClusterGrows "no breach"
  --records 1 --progress --start init --takeovers 0 --omit only store empty)
search(GivingUpAVoterStallsTheNextFailover "service stalls" --progress --without keep_voter)

needed(read_register RestartedMemberIgnoresDeposedPrimary --foundings 0 --omit disk only store)
needed(trust EmptyMemberNeverTakesOver --foundings 0 --omit only store old appends)

set(founding --takeovers 0 --omit only)
needed(all_accept OldDiskAndLaggingMemberWait ${founding} store vouched empty rejoins)
needed(all_accept TwoBadDisksWaitForTheThird --two-bad-disks
  ${founding} store vouched changes rejoins)
needed(best_log BestLogFounds ${founding} store disk ABC rejoins)
needed(force_number FoundingsNeverShareANumber ${founding} store disk appends changes)
needed(confirm StaleAcceptanceFoundsNothing --foundings 2
  ${founding} store empty appends rejoins "1 to AB," "1 to AC," "1 to BC," "2 to ABC")
needed(vouch_for_two LoneSurvivorCannotBeVouchedFor ${founding} store disk changes appends)
needed(vouch_in_memory VouchingEndsWithTheProcess --records 3 --foundings 2
  ${founding} store empty ABC rejoins)
needed(copy_if_behind SecondHolderKeepsItsStore ${founding} vouched changes rejoins old)
needed(own_history DiscardedHistoryStaysOut --start forced ${founding} store disk changes)

set(growing --start init ${founding} store)
needed(alone_waits FirstMembersOldFolderWaits ${growing} joins)
needed(init_in_memory FirstStartCannotBeRepeated ${growing} joins)
needed(formed JoinersCannotSpeakForTheFirst ${growing} vouched old rejoins)
needed(seat_first EtcdGrowsBeforeTheSet ${growing} disk ABC rejoins)
needed(share_stage FirstMemberLearnsThatItIsNotAlone --start init --records 3
  --omit only store empty reads "1 to AB" "1 to AC" "1 to BC" "S to ABC" joined formed ", first")

set(granted ${growing} joins --foundings 2)
needed(grant_once GrantIsUsedUp ${granted})
needed(grant_names_log GrantIsForOneLog ${granted})

set(dissolving --dissolve --foundings 0 --omit only store empty appends)
needed(survivor_first SurvivorStopsBeforeItsWitness ${dissolving})
needed(survivor_stays_down SurvivorIsNoLongerAMember ${dissolving})
needed(same_epoch RestartedStandbyIsNoWitness ${dissolving})

set(voters --foundings 0 --lagging-voters --omit only store rejoins)
needed(discard_voter OldVoterNeverVotes ${voters} empty)
needed(new_seat EmptyVoterNeverVotes ${voters} disk)
needed(never_found_alone VoterWithoutFilesFoundsNothing ${voters} disk restarts)
