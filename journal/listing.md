# Listing across sets

## Problem

Keys hash to sets, so every page of a listing is a merge over all sets (125 at 1,000 nodes), and
during a move over their sources too. The page must contain every acknowledged write, whatever the
gateway's map says. The targets are 200,000 entries/s for one client, and that a delimiter listing
does not read what it rolls up.

## Decisions

**The replies prove the page, the map only routes.** Each set returns its slot table from the same
Pebble view as its rows. The gateway checks that the owners cover each slot once and that each listed
source was read, at that seal epoch, before its owner. Otherwise it starts again.

**No cache of sources.** A gateway could remember the sources and save a round during a move. I
rejected that on paper: a remembered source that has since been retired and switched off would stall
listings until its timeout. Instead an owner that has sources answers the first round with its slot
table only, which costs no scan. At rest a page takes one round; during a move, one cheap round and two real ones.

**A set sizes its own page.** Its part of n entries is binomial with p = its share of the slots, so
it returns np + 4 standard deviations + 2 rows: 395 of 1,001 with 3 sets, 21 with 125. If a round does not
fill the page (long histories, markers, common prefixes), only the sets that are low on rows are asked
again, for 8 times more. The others keep their buffered rows.

**ListObjects sends one row per key and set**, the newest record, and seeks past the rest of the history.
The newest of those rows decides the key, unless it is a tombstone with older records behind it. Only then does
the gateway issue a point read, which already has the machinery for long runs of deleted versions.

**A common prefix costs one row and one seek per partition.** A set stops at the first record that
could prove the prefix. If the slot has no sources, or the record is from the current ownership epoch, that is
proof. Otherwise the gateway reads that key, and if it is deleted lists the prefix with a limit of 1.
Sending all unproven rows, the simpler design, makes a delimiter listing linear during a decommission.

**Rows carry a summary, not the record.** A record can have 2 KB of metadata and 10,000 parts.
