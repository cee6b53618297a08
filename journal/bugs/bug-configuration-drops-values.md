# The configuration dropped or misread values

**Symptom.** `drives: |` with two lines gave one drive, fields after a second `---` were ignored, `cache-size: 512` was 512 bytes,
and `/mnt/disk*` became a new directory on the system disk.

**Cause.** pflag reads a list as one CSV record, and so only its first line. That also held for variables, and for `--fence`, `--bucket` and `--rack`.
`yaml.Unmarshal` reads one document.

**Fix.** Every list splits at line breaks too, and all documents are read as one. A cache below 1 MiB is an error. Hosts, domains and the region are checked.

| Option | Why not |
|---|---|
| Require a unit | `--print-config` prints bytes, and working files have them. |
| Expand patterns | A drive whose directory is missing would silently leave the list. |
| Refuse every pattern | A node that already stores data in `disk*` could not start. |

Of 25 variants of the sample file (encodings, line ends, indentation), 22 gave the same result and 3 an error; none was misread.

**Tests.** `TestEveryLineAndDocumentOfAConfigurationCounts`, `TestListFlagOfAnOperatorCommandKeepsEveryLine`, `TestConfigurationErrorsNameTheField`.
