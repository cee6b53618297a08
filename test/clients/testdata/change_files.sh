#!/usr/bin/env bash
# Changes files as people do on a mount: change_files.sh SOURCE_DIRECTORY TARGET_DIRECTORY.
# The test runs it on s3fs and on a local directory, and compares the results.
set -euo pipefail
source_directory=$1
mkdir -p "$2"
cd "$2"

rsync -a "$source_directory/" synced/
for name in small empty large; do
  echo 'old content' >"$name"
  cp -p "$source_directory/$name" "$name"
done
chmod 640 small large
echo appended | tee -a small >>large
printf patch | dd of=large bs=1 seek=12000000 conv=notrunc status=none
mv large 'renamed a+b %41 ü&=?#.mov'
mv small empty
truncate --size 1000 synced/small
rsync -a --delete --exclude large --delete-excluded "$source_directory/" synced/
mv synced 'moved directory'
ln -s 'moved directory/small' link
mkdir removed
rmdir removed
find . -type f -exec touch --date 2020-01-02T03:04:05Z {} +
