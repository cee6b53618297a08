#!/usr/bin/env bash
# Builds static archives and Debian packages in dist/. Needs Go, tar and dpkg-deb.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022
export CGO_ENABLED=0

. deploy/build-version.sh
rm -rf dist
mkdir dist
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT

for shell in bash zsh fish; do
  go run -trimpath ./cmd/poolstore completion "$shell" >"$staging/completion.$shell"
done

for architecture in ${ARCHITECTURES:-amd64 arm64}; do
  name=poolstore-$version-linux-$architecture
  archive=$staging/$name
  GOOS=linux GOARCH=$architecture go build -trimpath -o "$archive/" \
    -ldflags "-w $linker_flags" ./cmd/...
  cp -r README.md CHANGELOG.md docs deploy/{monitoring,proxy,poolstore.service,poolstore.yaml} "$archive"
  tar -C "$staging" --owner=0 --group=0 -czf "dist/$name.tar.gz" "$name"

  package=$staging/package-$architecture
  install -D -t "$package/usr/bin" "$archive"/{poolstore,poolbench}
  install -D -m 644 -t "$package/lib/systemd/system" deploy/poolstore.service
  install -D -m 644 -t "$package/etc/poolstore" deploy/poolstore.yaml
  install -D -m 644 "$staging/completion.bash" "$package/usr/share/bash-completion/completions/poolstore"
  install -D -m 644 "$staging/completion.zsh" "$package/usr/share/zsh/vendor-completions/_poolstore"
  install -D -m 644 "$staging/completion.fish" "$package/usr/share/fish/vendor_completions.d/poolstore.fish"
  install -D -m 644 -t "$package/usr/share/poolstore" deploy/monitoring/* deploy/proxy/*
  install -D -m 644 -t "$package/usr/share/doc/poolstore" README.md CHANGELOG.md
  cp -r docs "$package/usr/share/doc/poolstore"
  install -D -t "$package/DEBIAN" deploy/debian/{postinst,prerm}
  echo /etc/poolstore/poolstore.yaml >"$package/DEBIAN/conffiles"
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" deploy/debian/control >"$package/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip --build "$package" dist
done

cd dist
sha256sum poolstore* >SHA256SUMS
