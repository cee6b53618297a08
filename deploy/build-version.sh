# Sourced in the repository's root by the builds. Sets version, commit and linker_flags.
# VERSION and COMMIT override the first two, for a release or a source tree without git.

# The commit's time tells the builds apart in `poolstore node list`, and orders their packages.
commit_time=$(TZ=UTC git log -1 --format=%cd --date=format-local:%Y%m%d%H%M%S 2>/dev/null || echo 0)
version=${VERSION:-$(sed -n 's/^const baseRelease = "\(.*\)"$/\1/p' internal/cli/version.go)+$commit_time}
commit=${COMMIT:-$(git describe --always --abbrev=12 --dirty --exclude '*' 2>/dev/null || echo unknown)}
linker_flags="-X github.com/poolstore/poolstore/internal/cli.version=$version -X github.com/poolstore/poolstore/internal/cli.commit=$commit"
