package s3api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	maxNotificationRules   = 100 // as in S3
	maxNotificationIDBytes = 255
	// readEvents is MinIO's name for reads, which change nothing and fire no event here. `mc event add`
	// sends it by default, so it is accepted in a rule that also selects another event.
	readEvents = "s3:ObjectAccessed:*"
)

type notificationXML struct {
	Queues []queueXML `xml:"QueueConfiguration"`

	TopicConfiguration, CloudFunctionConfiguration []ignoredXML
	EventBridgeConfiguration                       *ignoredXML
}

type queueXML struct {
	ID     string   `xml:"Id"`
	Queue  string   `s3:"required"`
	Events []string `xml:"Event" s3:"required"`
	Filter *keyFilterXML
}

type keyFilterXML struct {
	S3Key struct{ FilterRule []filterRuleXML }
}

type filterRuleXML struct {
	Name  string `s3:"required"`
	Value string
}

func (h *Handler) getBucketNotification(r *request) error {
	var document notificationXML
	for _, rule := range r.bucket.Notifications {
		var filter keyFilterXML
		for _, filterRule := range []filterRuleXML{{"prefix", rule.Prefix}, {"suffix", rule.Suffix}} {
			if filterRule.Value != "" {
				filter.S3Key.FilterRule = append(filter.S3Key.FilterRule, filterRule)
			}
		}
		queue := queueXML{ID: rule.ID, Queue: rule.ARN, Events: rule.Events}
		if len(filter.S3Key.FilterRule) > 0 {
			queue.Filter = &filter
		}
		document.Queues = append(document.Queues, queue)
	}
	return r.writeXML("NotificationConfiguration", document)
}

func (h *Handler) putBucketNotification(r *request) error {
	var document notificationXML
	if err := h.readXML(r, maxSmallDocumentBytes, "NotificationConfiguration", &document); err != nil {
		return err
	}
	if len(document.TopicConfiguration)+len(document.CloudFunctionConfiguration) > 0 || document.EventBridgeConfiguration != nil {
		return errNotImplemented.withMessage("Only a QueueConfiguration is implemented; name a webhook with the ARN %s.",
			clustermap.FormatTargetARN(h.region, "TARGET"))
	}
	if len(document.Queues) > maxNotificationRules {
		return errInvalidArgument.withMessage("A bucket has at most %d notification rules, not %d.", maxNotificationRules, len(document.Queues))
	}
	var rules []clustermap.NotificationRule
	for index := range document.Queues {
		rule, err := h.convertNotificationRule(r, &document.Queues[index])
		if err != nil {
			return err
		}
		if slices.ContainsFunc(rules, func(other clustermap.NotificationRule) bool { return other.ID == rule.ID }) {
			return errInvalidArgument.withMessage("Two notification rules are equal, or have the same Id %q.", rule.ID)
		}
		rules = append(rules, rule)
	}
	return h.updateBucket(r, http.StatusOK, func(bucket *clustermap.Bucket) error {
		bucket.Notifications = rules
		return nil
	})
}

func (h *Handler) convertNotificationRule(r *request, queue *queueXML) (clustermap.NotificationRule, error) {
	rule := clustermap.NotificationRule{ID: queue.ID, ARN: strings.TrimSpace(queue.Queue)}
	switch name := rule.GetTargetName(); {
	case len(rule.ID) > maxNotificationIDBytes:
		return rule, errInvalidArgument.withMessage("The Id of a notification rule has at most %d bytes.", maxNotificationIDBytes)
	case !h.isTargetARN(rule.ARN):
		return rule, errInvalidArgument.withMessage("The queue %.200q is invalid; use %s.", rule.ARN, clustermap.FormatTargetARN(h.region, "TARGET"))
	case settings.Targets.Get(r.settings, name) == nil:
		return rule, errInvalidArgument.withMessage("The target %.100q does not exist. An administrator defines it with `poolstore target add`, "+
			"which an upgraded cluster accepts after `poolstore cluster upgrade`.", name)
	}
	var types clustermap.EventTypeSet
	for _, name := range queue.Events {
		name = strings.TrimSpace(name)
		if clustermap.ParseEventName(name) == 0 && name != readEvents {
			return rule, newEventNameError(name)
		}
		if types |= clustermap.ParseEventName(name); !slices.Contains(rule.Events, name) {
			rule.Events = append(rule.Events, name)
		}
	}
	if types == 0 {
		return rule, newEventNameError(readEvents)
	}
	if err := convertKeyFilter(queue.Filter, &rule); err != nil {
		return rule, err
	}
	if rule.ID == "" { // a repeated request gives the same configuration
		rule.ID = fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%q", rule)))
	}
	return rule, nil
}

// isTargetARN also accepts us-east-1 in any region, and the owner's ID as the account.
func (h *Handler) isTargetARN(arn string) bool {
	fields := strings.Split(arn, ":")
	return len(fields) == 6 && strings.HasPrefix(arn, "arn:aws:sqs:") && (fields[3] == h.region || fields[3] == defaultRegion) &&
		(fields[4] == "000000000000" || fields[4] == ownerID)
}

func newEventNameError(name string) error {
	return errInvalidArgument.withMessage("The event %.100q is not supported; use s3:ObjectCreated:*, s3:ObjectRemoved:*, s3:ObjectTagging:*, "+
		"s3:ObjectRestore:*, s3:LifecycleExpiration:*, one of their subtypes, s3:LifecycleTransition or s3:ObjectRetention:Put.", name)
}

func convertKeyFilter(filter *keyFilterXML, rule *clustermap.NotificationRule) error {
	if filter == nil {
		return nil
	}
	unsetFields := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, filterRule := range filter.S3Key.FilterRule {
		name := strings.ToLower(strings.TrimSpace(filterRule.Name))
		switch {
		case unsetFields[name] == nil:
			return errInvalidArgument.withMessage("A filter has at most one prefix and one suffix, and no FilterRule named %.100q beside them.", filterRule.Name)
		case len(filterRule.Value) > maxKeyBytes:
			return errInvalidArgument.withMessage("The %s has %d bytes; the limit is %d.", name, len(filterRule.Value), maxKeyBytes)
		}
		*unsetFields[name] = filterRule.Value
		delete(unsetFields, name)
	}
	return nil
}

// attachOrigin puts into the context of a write what its event needs from the gateway. The event's
// type is attached to a bucket without rules too, because the owner's settings can be newer.
func (h *Handler) attachOrigin(r *request) {
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return
	}
	var eventType clustermap.EventType
	switch r.route.operation {
	case operationPostObject:
		eventType = clustermap.EventPost
	case "CopyObject":
		eventType = clustermap.EventCopy
	case "DeleteObjectTagging":
		eventType = clustermap.EventDeleteTagging
	}
	// A form's bucket is resolved after its fields are read.
	hasRules := r.bucket != nil && len(r.bucket.Notifications) > 0 || eventType == clustermap.EventPost
	if !hasRules && eventType == 0 {
		return
	}
	origin := &catalog.Origin{EventType: eventType}
	if hasRules {
		origin.ClientAddress = h.describeClient(r, false).getValue(iam.KeySourceIP)
		origin.RequestID = r.id
	}
	r.Request = r.WithContext(catalog.WithOrigin(r.Request.Context(), origin))
}
