# `ObjectSizeLessThan` matches delete markers: ruled out

**Found by** a model reading the rules, which suspected that a size filter should select no marker.

S3 does the same. Its user guide's examples of lifecycle configurations expire "noncurrent objects that have no data, including noncurrent
delete marker objects" with `ObjectSizeLessThan` 1. That page was not at hand; two public repositories quote it alike.

No version is exposed or deleted earlier for it. A rule deletes only a noncurrent marker, or one that is its key's only version. The next older
version then counts its days from a later successor, and has fewer newer versions. `docs/tiering.md` now says that a marker has size 0.
