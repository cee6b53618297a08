package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
)

// TierInfo describes a tier without its secret.
type TierInfo struct {
	Name         string `json:"name"`
	Endpoint     string `json:"endpoint"`
	Region       string `json:"region"`
	Bucket       string `json:"bucket"`
	Prefix       string `json:"prefix"`
	AccessKey    string `json:"access_key"`
	StorageClass string `json:"storage_class,omitempty"`
	IsPaused     bool   `json:"paused,omitempty"`
}

func (h *Handler) listTiers(ctx context.Context, _ struct{}) ([]TierInfo, error) {
	infos := []TierInfo{}
	for name, remote := range h.config.Agent.GetSettings().ListTiers() {
		infos = append(infos, TierInfo{Name: name, Endpoint: remote.GetRedactedEndpoint(), Region: remote.Region,
			Bucket: remote.Bucket, Prefix: remote.Prefix, AccessKey: remote.AccessKey, StorageClass: remote.StorageClass, IsPaused: remote.IsPaused})
	}
	return infos, h.checkNoChangePending(ctx, control.KindTierAdd)
}

// checkTier proves that config gives the needed access and, if it changes the URL of a tier in use,
// that the new URL leads to this cluster's objects. Unless it has seen such objects, the control leader checks the use again.
func (h *Handler) checkTier(ctx context.Context, config clustermap.Tier) (hasObjects bool, _ error) {
	current := h.config.Agent.GetSettings()
	if err := (settings.AddTier{Tier: config}).Apply(current.BeginChange(clustermap.NewestFormatVersion)); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, tierCheckTimeout)
	defer cancel()
	old := current.GetTier(clustermap.NormalizeTierName(config.Name))
	isNewURL := old == nil || old.Endpoint != config.Endpoint
	var ownBucketErr error
	// isOldStoreActive means that the old URL leads to another store, in which the cluster still writes and deletes objects.
	isOldStoreActive := false
	err := tier.Check(ctx, config, func(object string) {
		isOldStoreActive = old != nil && isNewURL && !old.IsPaused && tier.LacksObject(ctx, *old, object)
		if bucket := current.GetBucket(config.Bucket); bucket != nil && isNewURL {
			ownBucketErr = h.checkNotStored(ctx, bucket, config.FormatObjectKey(object))
		}
	})
	if err != nil {
		return false, fmt.Errorf("the tier is not usable: %w; check its endpoint, bucket and credentials", err)
	}
	if ownBucketErr != nil || old == nil || !isNewURL {
		return false, ownBucketErr
	}
	return h.checkNewTierURL(ctx, config, old.Name, isOldStoreActive)
}

func (h *Handler) checkNewTierURL(ctx context.Context, config clustermap.Tier, name string, isOldStoreActive bool) (hasObjects bool, _ error) {
	clusterMap, client := h.config.Agent.GetMap(), h.config.GetDataServices().Catalog
	needsPause := isOldStoreActive && clusterMap.GetFormatVersion() >= clustermap.FormatVersion6
	hasObjects, err := tier.HasObjects(ctx, config, clusterMap.ClusterID)
	if hasObjects && !needsPause || err != nil {
		return hasObjects, err
	}
	switch hasVersions, err := client.HasTierVersions(ctx, name); {
	case err != nil:
		return false, err
	case hasVersions && !hasObjects:
		return false, fmt.Errorf("tier %s holds versions, and %s has no object under %s/%s; copy the objects there first",
			name, config.Endpoint, config.Bucket, config.FormatObjectKey(clusterMap.ClusterID+"/"))
	case !needsPause:
		return false, nil
	}
	isInUse, err := client.IsTierInUse(ctx, name)
	if isInUse {
		return false, fmt.Errorf("%s is another store than that of tier %s, where transitions and remote deletes go on; "+
			"run `poolstore tier pause %[2]s`, synchronize the two stores, and run this command again", config.Endpoint, name)
	}
	return false, err
}

// checkNotStored refuses a tier whose test object, with the given key, has arrived in a bucket of this cluster.
// That bucket's own rules could expire the bodies of other versions, or transition them again without end.
func (h *Handler) checkNotStored(ctx context.Context, bucket *clustermap.Bucket, key string) error {
	_, err := h.config.GetDataServices().Objects.GetVersion(ctx, &catalog.GetRequest{Target: catalog.Target{Bucket: bucket.ID, Key: key}})
	switch {
	case err == nil:
		return fmt.Errorf("the tier's URL leads to bucket %s of this cluster; a tier must be on another store", bucket.Name)
	case errors.Is(err, catalog.ErrNoSuchKey) || errors.Is(err, catalog.ErrNoSuchBucket):
		return nil
	}
	return fmt.Errorf("cannot check that the tier is not this cluster's own bucket %s: %v", bucket.Name, err)
}

// LostVersion names a tiered version whose remote object a scrub could not read.
type LostVersion struct {
	Bucket       string    `json:"bucket"`
	Key          string    `json:"key"`
	VersionID    string    `json:"version_id"`
	Tier         string    `json:"tier"`
	RemoteObject string    `json:"remote_object"`
	Cause        string    `json:"cause"`
	FoundTime    time.Time `json:"found_time"`
}

// ListLostVersions returns the tiered versions whose remote objects the scrubs could not read.
func (c *Client) ListLostVersions(ctx context.Context) ([]LostVersion, error) {
	return queryRoute[[]LostVersion](ctx, c, routeLostVersions, struct{}{})
}

func (h *Handler) listLostVersions(ctx context.Context, _ struct{}) ([]LostVersion, error) {
	sets := h.config.Agent.GetMap().ListLiveSets()
	lists := make([][]lifecycle.LostVersion, len(sets))
	readList := func(ctx context.Context, index int, set clustermap.SetID) error {
		list, err := lifecycle.ListLostVersions(ctx, h.config.GetDataServices().Reports, set)
		if err != nil {
			return fmt.Errorf("cannot read the lost versions of set %d: %w", set, err)
		}
		lists[index] = append(lists[index], list...)
		return nil
	}
	// An entry that follows its key between the reads of the two sets is at the new owner in the second round.
	for range 2 {
		if err := callEverySet(ctx, sets, readList); err != nil {
			return nil, err
		}
	}
	return h.describeLostVersions(ctx, slices.Concat(lists...))
}

// describeLostVersions omits repeated entries, and those whose versions have been deleted or can be read again.
func (h *Handler) describeLostVersions(ctx context.Context, entries []lifecycle.LostVersion) ([]LostVersion, error) {
	byObject := map[string]lifecycle.LostVersion{} // a remote object belongs to one version
	for _, lost := range slices.Backward(entries) {
		byObject[lost.Remote.Object] = lost
	}
	versions, bucketNames, current := make([]LostVersion, len(byObject)), h.listBucketNames(), h.config.Agent.GetSettings()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCalls)
	tierDeadline := time.Now().Add(setCallTimeout) // A slow tier must not fail the list.
	for index, lost := range slices.Collect(maps.Values(byObject)) {
		group.Go(func() error {
			versionID, err := h.findVersionID(ctx, lost, tierDeadline)
			versions[index] = LostVersion{
				Bucket: bucketNames[lost.Bucket], Key: lost.Key, VersionID: versionID, Tier: lost.Remote.Tier,
				RemoteObject: cmp.Or(current.GetTier(lost.Remote.Tier), &clustermap.Tier{}).FormatObjectKey(lost.Remote.Object),
				Cause:        lost.Cause, FoundTime: lost.FoundTime,
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	versions = slices.DeleteFunc(versions, func(version LostVersion) bool { return version.VersionID == "" })
	compare := func(a, b LostVersion) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key), cmp.Compare(a.VersionID, b.VersionID))
	}
	slices.SortFunc(versions, compare)
	return versions, nil
}

// findVersionID returns the ID that a listing shows, which is not the sequence of a null or imported version.
// It returns "" for a deleted or readable version, and the sequence for a corrupt record, which no retry would read.
func (h *Handler) findVersionID(ctx context.Context, lost lifecycle.LostVersion, tierDeadline time.Time) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, setCallTimeout)
	defer cancel()
	version, err := h.config.GetDataServices().Objects.GetVersion(ctx, &catalog.GetRequest{
		Target: catalog.Target{Bucket: lost.Bucket, Key: lost.Key}, Version: catalog.Selector{Sequence: lost.Sequence},
	})
	tierCtx, cancelTierRequest := context.WithDeadline(ctx, tierDeadline)
	defer cancelTierRequest()
	switch {
	case err == nil && (version.Remote != lost.Remote || !lost.IsCorrupt && h.config.GetDataServices().Objects.CheckRemoteObject(tierCtx, version) == nil):
		return "", nil
	case err == nil:
		return version.VersionID(), nil
	case errors.Is(err, catalog.ErrNoSuchVersion) || errors.Is(err, catalog.ErrNoSuchBucket):
		return "", nil
	case errors.Is(err, record.ErrCorrupt):
		return lost.Sequence.FormatID(), nil
	}
	return "", fmt.Errorf("cannot read the ID of a lost version of key %q: %w", lost.Key, err)
}
