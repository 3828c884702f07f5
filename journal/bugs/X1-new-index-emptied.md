# X1: `strake lost --erase` emptied a healthy index that was made while it ran

**Found by** an independent test of the fixes for damage, by a model. O2's fix caused it, and was never released.

**Cause.** It read the names of indexes as they were at the erase, but looked for their roots among the pages of its
earlier survey. An index with a newer root seemed to have lost it, and was made anew.

**Fix.** It locks the names first, and then looks at the pages that exist at that moment.

**Test.** `Catalogue.X1AnIndexThatIsMadeAfterTheSurveyIsLeftAlone`. The first script failed before the fix, and holds.

**Cost.** A few more requests, when a tree is damaged.
