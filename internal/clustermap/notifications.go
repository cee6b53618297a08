package clustermap

import "strings"

// EventType is a kind of change that a bucket's notification rules can select. Values are stored, and never reused.
type EventType uint8

// The event types.
const (
	EventPut EventType = iota + 1
	EventPost
	EventCopy
	EventCompleteUpload
	EventDelete
	EventDeleteMarker
	EventPutTagging
	EventDeleteTagging
	EventPutRetention
	EventRestoreRequested
	EventRestoreCompleted
	EventRestoreExpired
	EventExpiration
	EventExpirationMarker
	EventTransition
	LastEventType = EventType(iota)
)

var eventNames = [LastEventType + 1]string{
	EventPut:              "ObjectCreated:Put",
	EventPost:             "ObjectCreated:Post",
	EventCopy:             "ObjectCreated:Copy",
	EventCompleteUpload:   "ObjectCreated:CompleteMultipartUpload",
	EventDelete:           "ObjectRemoved:Delete",
	EventDeleteMarker:     "ObjectRemoved:DeleteMarkerCreated",
	EventPutTagging:       "ObjectTagging:Put",
	EventDeleteTagging:    "ObjectTagging:Delete",
	EventPutRetention:     "ObjectRetention:Put",
	EventRestoreRequested: "ObjectRestore:Post",
	EventRestoreCompleted: "ObjectRestore:Completed",
	EventRestoreExpired:   "ObjectRestore:Delete",
	EventExpiration:       "LifecycleExpiration:Delete",
	EventExpirationMarker: "LifecycleExpiration:DeleteMarkerCreated",
	EventTransition:       "LifecycleTransition",
}

// String returns the eventName of a message, which lacks the prefix "s3:".
func (t EventType) String() string { return eventNames[t] }

// EventTypeSet has bit t set for each EventType t that it contains.
type EventTypeSet uint32

// Contains reports whether t is in the set.
func (s EventTypeSet) Contains(t EventType) bool { return s&(1<<t) != 0 }

// ParseEventName returns the types that a name such as s3:ObjectCreated:* selects. The set is empty for an unknown name.
func ParseEventName(name string) (types EventTypeSet) {
	for t := EventPut; t <= LastEventType; t++ {
		if group, _, hasSubtype := strings.Cut(t.String(), ":"); name == "s3:"+t.String() || hasSubtype && name == "s3:"+group+":*" {
			types |= 1 << t
		}
	}
	return types
}

// NotificationRule is one QueueConfiguration of a bucket, as the client has sent it.
type NotificationRule struct {
	ID     string   `json:"id"`
	ARN    string   `json:"arn"`
	Events []string `json:"events"`
	Prefix string   `json:"prefix,omitempty"`
	Suffix string   `json:"suffix,omitempty"`
}

// GetTargetName returns the last field of the ARN.
func (r *NotificationRule) GetTargetName() string { return r.ARN[strings.LastIndexByte(r.ARN, ':')+1:] }

// FormatTargetARN returns the ARN with which a rule names a target.
func FormatTargetARN(region, name string) string {
	return "arn:aws:sqs:" + region + ":000000000000:" + name
}
