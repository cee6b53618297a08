# Open: valid requests are refused

**Found by** models that tested clients, or read the code. None of these loses data.

| How it shows | Cause | Intended fix |
|---|---|---|
| A source with many stored retries fails just after a handoff, and SDKs' writes get 503 for up to 40 minutes. | The handoff names [at most 1,024 recent retries](bug-stored-retries-refuse-unrelated-writes.md). Beyond that, the owner must ask the source about every attempt. | Hand over a filter of all calls, or copy the retries before the seal. |
| A copy of a busy key onto itself gets 503. | After a conflict, it [copies the whole body again](bug-self-copy.md). | Share the body, so that a retry is one commit. |
| A streamed PUT gets 503 if its set fills. | The gateway [has consumed the body](bug-set-fills-during-upload.md). | Keep the bytes that are not synced. One cheaper attempt failed. |
| `mc put --if-not-exists` fails for a file in parts. | CreateMultipartUpload refuses `If-None-Match`. | Store the condition with the upload, and test it at completion. |
| rclone cannot copy a tiered object of over 4.6 GiB. | It names the [source's tier](bug-rclone-cannot-copy-a-tiered-object.md) in CreateMultipartUpload, which has no source. | None is known that does not ignore the class of every upload. |
| `rclone rcat --size` fails beside a faster writer of its key. | The two look like one client, whose [overtaken write](bug-abandoned-write-with-a-hidden-close.md) is refused once. This command has no retry. | A body that [keeps arriving](bug-streaming-put-is-refused-as-overtaken.md) is admitted. One that stalls looks like one that a proxy has held, so no fix is known. |
| A deleted null or imported version as `version-id-marker` gets 400. | Such an ID [holds no position](bug-deleted-version-marker.md) in its key's history. | Keep the position for a while after the delete; for ever would need a record for each deleted version. |
| An import numbers parts from 1. | [No rule](bug-imported-parts-with-gaps.md) serves both the source's numbers and a download by parts. | None is known. |

**Tests.** [Known issues](../../docs/known-issues.md#refused-requests) names them.
