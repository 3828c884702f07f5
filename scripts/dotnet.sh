# shellcheck shell=bash
# What the scripts for .NET and Windows share. Source it after common.sh.

tools=$STRAKE_CACHE/tools

# need_tools NAME PACKAGE...: has them from conda-forge in $tools/NAME. Debian has none of them.
need_tools() {
  local prefix=$tools/$1
  mkdir -p "$tools"
  (
    flock 9
    [[ $(cat "$prefix/complete" 2>/dev/null) != "$*" ]] || exit 0
    command -v micromamba >/dev/null || fail "install micromamba, to fetch ${*:2} from conda-forge"
    rm -rf "$prefix"
    conda_install "$prefix" "${@:2}" || fail "conda-forge did not give ${*:2}"
    echo "$*" >"$prefix/complete"
  ) 9>"$prefix.lock"
}

# The oldest .NET that the package is for.
need_dotnet() {
  need_tools dotnet dotnet-sdk=8.0
  export DOTNET_ROOT=$tools/dotnet/lib/dotnet DOTNET_CLI_HOME=$tools/dotnet/home
  export DOTNET_NOLOGO=1 DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_GENERATE_ASPNET_CERTIFICATE=0
  export DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1
  PATH=$DOTNET_ROOT:$PATH
  # Its first command sets up folders, and fails if another is doing that.
  flock "$tools/dotnet.lock" dotnet nuget list source >/dev/null
}

# msbuild COMMAND PROJECT [OPTION...]: it leaves no server running, and prints only what is wrong.
msbuild() {
  nice dotnet "$@" --configuration Release --disable-build-servers -maxCpuCount:1 --verbosity quiet \
    -p:NuGetAudit=false
}
