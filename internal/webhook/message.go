package webhook

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	timeLayout = "2006-01-02T15:04:05.000Z"
	// servicePrincipal is the principal and the source address of a change that no client has requested.
	servicePrincipal    = "s3.amazonaws.com"
	typicalMessageBytes = 800
)

// Document is the body of one request.
type Document struct {
	Records []Message `json:"Records"`
}

// Message is one event, with the structure of Amazon S3's.
type Message struct {
	EventVersion      string   `json:"eventVersion"`
	EventSource       string   `json:"eventSource"`
	Region            string   `json:"awsRegion"`
	EventTime         string   `json:"eventTime"`
	EventName         string   `json:"eventName"`
	UserIdentity      identity `json:"userIdentity"`
	RequestParameters struct {
		SourceAddress string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          struct {
			Name          string   `json:"name"`
			OwnerIdentity identity `json:"ownerIdentity"`
			ARN           string   `json:"arn"`
		} `json:"bucket"`
		Object object `json:"object"`
	} `json:"s3"`
	GlacierEventData struct {
		Restore struct {
			ExpiryTime   string `json:"lifecycleRestorationExpiryTime"`
			StorageClass string `json:"lifecycleRestoreStorageClass"`
		} `json:"restoreEventData"`
	} `json:"glacierEventData,omitzero"`
	LifecycleEventData struct {
		Transition struct {
			StorageClass string `json:"destinationStorageClass"`
		} `json:"transitionEventData"`
	} `json:"lifecycleEventData,omitzero"`
}

type identity struct {
	PrincipalID string `json:"principalId"`
}

type object struct {
	Key       string `json:"key"`
	Size      *int64 `json:"size,omitempty"`
	ETag      string `json:"eTag,omitempty"`
	VersionID string `json:"versionId,omitempty"`
	Sequencer string `json:"sequencer"`
}

// encodeDocument returns nil if none of records decodes. Only the placeholder of a record whose every copy was corrupt does not.
func (s *Sender) encodeDocument(records []catalog.OutboxRecord) []byte {
	document := Document{Records: make([]Message, 0, len(records))}
	for index := range records {
		stored := &records[index]
		event, err := catalog.DecodeEvent(stored.Payload)
		if err != nil {
			s.config.Logger.Error("an event is lost, because every copy of its record was corrupt",
				"bucket_id", stored.Key.Bucket(), "key", stored.Key.OutboxObjectKey(), "target", string(stored.Key.OutboxTarget()), "error", err)
			s.lostEvents.Inc()
			continue
		}
		document.Records = append(document.Records, s.newMessage(stored, &event))
	}
	if len(document.Records) == 0 {
		return nil
	}
	buffer := bytes.NewBuffer(make([]byte, 0, typicalMessageBytes*len(records)))
	_ = json.NewEncoder(buffer).Encode(&document) // every field has an encoding
	return buffer.Bytes()
}

func (s *Sender) newMessage(stored *catalog.OutboxRecord, event *catalog.Event) Message {
	m := Message{
		EventVersion: getEventVersion(event.Type), EventSource: "aws:s3", Region: s.config.Region, EventName: event.Type.String(),
		EventTime: time.Unix(0, stored.CommitTime).UTC().Format(timeLayout), UserIdentity: identity{cmp.Or(event.AccessKey, servicePrincipal)},
	}
	if m.RequestParameters.SourceAddress = event.ClientAddress; event.AccessKey == "" {
		m.RequestParameters.SourceAddress = servicePrincipal
	}
	m.ResponseElements.RequestID = event.RequestID
	m.S3.SchemaVersion, m.S3.ConfigurationID = "1.0", event.RuleID
	m.S3.Bucket.Name, m.S3.Bucket.OwnerIdentity, m.S3.Bucket.ARN = event.BucketName, identity{"poolstore"}, "arn:aws:s3:::"+event.BucketName
	sequence := stored.Key.Sequence()
	m.S3.Object = object{
		Key:  strings.ReplaceAll(url.QueryEscape(stored.Key.OutboxObjectKey()), "%2F", "/"),
		ETag: event.ETag, VersionID: event.VersionID, Sequencer: fmt.Sprintf("%08X%016X", sequence.Epoch, sequence.Position),
	}
	if event.Era != 0 { // Its first digits exceed those of any epoch, so it also follows the sequencers without an era.
		m.S3.Object.Sequencer = fmt.Sprintf("%016X%s", event.Era, m.S3.Object.Sequencer)
	}
	if event.ETag != "" {
		m.S3.Object.Size = new(event.Size)
	}
	switch event.Type {
	case clustermap.EventRestoreCompleted:
		m.GlacierEventData.Restore.ExpiryTime = time.UnixMilli(event.RestoreExpiry).UTC().Format(timeLayout)
		m.GlacierEventData.Restore.StorageClass = event.Tier
	case clustermap.EventTransition:
		m.LifecycleEventData.Transition.StorageClass = event.Tier
	}
	return m
}

func getEventVersion(eventType clustermap.EventType) string {
	switch eventType {
	case clustermap.EventPutTagging, clustermap.EventDeleteTagging, clustermap.EventPutRetention, clustermap.EventRestoreExpired,
		clustermap.EventExpiration, clustermap.EventExpirationMarker, clustermap.EventTransition:
		return "2.3"
	}
	return "2.1"
}
