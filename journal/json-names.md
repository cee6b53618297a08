# JSON names

## Problem

Stored JSON is decoded strictly, and most stored structs used their Go field names. Renaming a field would have made every earlier drive unreadable,
and only a fixture that happened to hold the field would have shown it.

## Options

| Option | Verdict |
|---|---|
| A list of root types, walked by reflection | A new root is not on the list, and most message types are unexported. |
| A linter for structs that are passed to `encoding/json` | Almost all pass through generic helpers such as `rpc.CallJSON`, which hide the type. |
| Type-check the program, and follow `any` and type parameters to `encoding/json` | Chosen. It takes 2 s and finds 255 structs without a list. |

To check the search, it was compared with all structs that already had a `json` tag. It missed three, which only `poolbench` encodes.

A tag stops a Go rename from changing the format, but the tag itself can be edited. So a file lists the released names. It was generated
before the tags were added, which proves that they changed nothing. It is a lower bound, not an exact list, so a new field needs no edit of it.
