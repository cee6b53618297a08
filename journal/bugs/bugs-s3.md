# Bugs found by S3 clients and ceph/s3-tests

| Symptom | Cause | Fix |
|---|---|---|
| A listing returned 503 while another client created a bucket. The clients' retries hid it; the node's log showed it. | The gateway had a newer settings revision than a set. Single-key calls retried that error, and listings did not. | Listings retry it. `TestRequestsSucceedWhileOtherBucketsChange` lists with a client that does not retry. |
| A request with an empty `x-amz-date` was accepted. | An empty header was treated as absent, so `Date` was used. | Presence decides which header holds the time. |
| A 404 for an absent key had no `x-amz-delete-marker: false`. | It was sent only for markers. | It is sent for both. |
| A lifecycle rule without a filter, or with a second empty `Prefix`, expired a whole bucket. | `encoding/xml` skips unknown elements and text, keeps the last of repeated elements and reads an empty number as 0. Each document guarded against some of these by hand. | One check of every document against its Go struct (`xml_decode.go`). |
| Behind nginx, a copy of over 40 s timed out, and each retry stored a version. | The keep-alive was `100 Continue`, which nginx takes for the final response. A proxy cannot be detected, and without a keep-alive such a copy never finishes. | Whitespace after an early 200, as on AWS. The price is that such a response cannot have `x-amz-version-id`. |
| boto3 stalled for 60 s on the PUT after an empty one. | `net/http` sends no `100 Continue` for an empty body, and botocore then reuses the first status line for the next response. | The server sends it for every such request, also one that will fail. |
| A form without its closing boundary was stored. | `mime/multipart` ends a part at any boundary, and returns `io.EOF` if the input ends there. | The file ends only after the closing boundary. |
| Terraform still waited for its lifecycle resource after the minimum size was returned. | It polls until it reads back exactly what it sent, and an empty `Prefix`, a single predicate in `And`, a false `ExpiredObjectDeleteMarker` and the order of tags were normalized away. | A rule keeps its spelling. |

## Where AWS and ceph/s3-tests disagree

| Case | AWS | The suite | Choice |
|---|---|---|---|
| `partNumber` past the last part | 416 `InvalidPartNumber` | 400 `InvalidPart`, in three tests | 400. Clients read the parts count first, and neither status is retried. |
| A composite checksum in GetObjectAttributes | no `-N` | `-N`, in three tests | `-N`, as in every other response. |
| `Prefix` of ListObjects with `encoding-type=url` | encoded | a line feed is literal, because botocore does not decode this element | Encoded, except a line feed. A client that decodes gets the right value either way. |
