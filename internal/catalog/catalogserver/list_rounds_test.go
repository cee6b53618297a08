package catalogserver_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// roundTrip is simulated time, and is below the initial hedge delay.
const roundTrip = 4 * time.Millisecond

// requestCost is what one client request has caused.
type requestCost struct {
	roundTrips int
	addresses  map[catalog.Opcode][]string // of the catalog requests
	otherCount int                         // of all other requests
}

// measureCost runs request on a network with roundTrip. An owner takes one for the call and one for its quorum.
func (f *fixture) measureCost(request func()) requestCost {
	f.Network.SetConditions(rpctest.Conditions{Delay: roundTrip / 2})
	time.Sleep(100 * time.Millisecond) // followers apply the handoff
	var mutex sync.Mutex
	addresses, otherCount := map[catalog.Opcode][]string{}, 0
	f.Network.SetRequestObserver(func(address string, method rpc.Method, payload []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		// The voters compare their copies in the background.
		if (method == catalog.MethodSetOperation || method == catalog.MethodKeyOperation) && catalog.Opcode(payload[1]) != catalog.OpReadCopy {
			addresses[catalog.Opcode(payload[1])] = append(addresses[catalog.Opcode(payload[1])], address)
		} else {
			otherCount++
		}
	})
	startTime := time.Now()
	request()
	synctest.Wait()
	f.Network.SetRequestObserver(nil)
	return requestCost{int(time.Since(startTime) / roundTrip), addresses, otherCount}
}

// openConnections keeps handshakes out of the measured requests.
func (f *fixture) openConnections() {
	for _, node := range f.Nodes {
		for peer := range f.Nodes {
			_, _ = node.Transport.Call(f.t.Context(), peer, rpc.ClassInteractive, catalog.MethodGetLeader, nil)
		}
	}
}

// startDecommission gives all slots of set 1 to set 2.
func (f *fixture) startDecommission() {
	f.HandOff(catalogtest.GetAllSlots(), 2)
	draining := *f.View.GetMap()
	draining.Pools = slices.Clone(draining.Pools)
	draining.Pools[0].State = clustermap.PoolDraining
	f.View.Publish(&draining, f.View.GetSettings())
	f.SetRun(1)
	f.openConnections()
}

func (f *fixture) listKeys(client *catalogclient.Client, request catalog.ListRequest) (keys []string, err error) {
	request.Mode, request.Bucket = catalog.ListVersions, testBucket
	page, err := client.List(f.t.Context(), &request)
	if err != nil {
		return nil, err
	}
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return append(keys, page.CommonPrefixes...), nil
}

func (f *fixture) measureListing(request catalog.ListRequest, expectedKeys ...string) requestCost {
	return f.measureCost(func() {
		keys, err := f.listKeys(f.client, request)
		require.NoError(f.t, err)
		require.Equal(f.t, expectedKeys, keys)
	})
}

func TestListingInARebalanceSendsOneRequestToEachSet(t *testing.T) {
	const pageSize = 100
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		var keys []string
		for index := range 2 * pageSize {
			keys = append(keys, fmt.Sprintf("key-%03d", max(index, 95))) // the first key has a long history
			f.putVersion(keys[index], "")
		}
		f.openConnections()
		require.Equal(t, 2, f.measureListing(catalog.ListRequest{MaxEntries: pageSize}, keys[:pageSize]...).roundTrips)
		f.HandOff(clustermap.SlotRange{Last: clustermap.SlotCount / 2}, 2)
		f.SetRun(1)
		for _, delimiter := range []string{"", "/"} {
			cost := f.measureListing(catalog.ListRequest{MaxEntries: pageSize, Delimiter: delimiter}, keys[:pageSize]...)
			require.Equal(t, 2, cost.roundTrips)
			require.Len(t, cost.addresses, 1)
			require.Len(t, cost.addresses[catalog.OpList], 2)
		}
	})
}

func TestListingInADecommissionAsksOneFollowerUntilTheSourceIsDropped(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.startDecommission()
		request := catalog.ListRequest{MaxEntries: 10}
		cost := f.measureListing(request, "key")
		require.Equal(t, 2, cost.roundTrips)
		require.Len(t, cost.addresses[catalog.OpList], 1)
		require.Len(t, cost.addresses[catalog.OpListSealed], 1)
		require.NotContains(t, cost.addresses[catalog.OpListSealed], rpctest.GetAddress(f.WaitForLeader(1).ID))

		fence := f.moveKey("key")
		fence.Slots = catalogtest.GetAllSlots()
		require.NoError(t, f.client.DropSource(t.Context(), fence))
		for id := range clustermap.NodeID(catalogtest.SetSize) {
			f.Network.Pause(rpctest.GetAddress(id + 1))
		}
		require.Equal(t, 2, f.measureListing(request, "key").roundTrips, "a source that no owner lists is not awaited")
		require.Empty(t, f.measureListing(request, "key").addresses[catalog.OpListSealed])
	})
}

func TestRareListingUsesTheConnectionThatItsGatewayHas(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.startDecommission()
		f.client = f.StartNode(f.Gateway.ID, f.CrashNode(f.Gateway.ID)).Client
		for _, set := range []clustermap.SetID{1, 2} {
			_, err := f.client.GetSummary(t.Context(), set)
			require.NoError(t, err)
		}
		leader := []string{rpctest.GetAddress(f.WaitForLeader(1).ID)}
		cost := f.measureListing(catalog.ListRequest{MaxEntries: 9}, "key")
		require.Equal(t, 2, cost.roundTrips)
		require.Equal(t, leader, cost.addresses[catalog.OpListSealed])
		time.Sleep(2 * time.Second)
		cost = f.measureListing(catalog.ListRequest{MaxEntries: 9}, "key")
		require.NotEqual(t, leader, cost.addresses[catalog.OpListSealed], "frequent listings go to a follower")
	})
}

func TestListingReadsAnOwnerAgainOnlyForARemovalInItsRange(t *testing.T) {
	for movedKey, expectedCount := range map[string]int{"a": 1, "m/1": 1, "m/2": 2, "z": 1} {
		t.Run(movedKey, func(t *testing.T) {
			runWithFixture(t, 4, func(t *testing.T, f *fixture) {
				for _, key := range []string{"a", "m/1", "m/2", "z"} {
					f.putVersion(key, "")
				}
				f.startDecommission()
				cost := f.measureCost(func() {
					err := f.readAroundMove(func() { f.moveKey(movedKey) }, func(client *catalogclient.Client) error {
						keys, err := f.listKeys(client, catalog.ListRequest{Prefix: "m/", AfterKey: "m/1", MaxEntries: 9})
						return checkKeys(keys, err, "m/2")
					})
					require.NoError(t, err)
				})
				require.Len(t, cost.addresses[catalog.OpList], expectedCount)
			})
		})
	}
}

func checkKeys(keys []string, err error, expected ...string) error {
	if err == nil && !slices.Equal(keys, expected) {
		return fmt.Errorf("listed keys %q, expected %q", keys, expected)
	}
	return err
}

// readAroundMove runs move after read has reached set 2 and before it reaches set 1. The cluster needs four sets.
func (f *fixture) readAroundMove(move func(), read func(*catalogclient.Client) error) error {
	reader, result := f.WaitForLeader(4), make(chan error, 1)
	f.delayRequestsToSource(reader.ID, time.Second)
	go func() { result <- read(reader.Client) }()
	time.Sleep(5 * roundTrip)
	move()
	return <-result
}

func TestListingDoesNotMissAVersionThatMovesBetweenItsReads(t *testing.T) {
	for name, move := range map[string]func(*fixture){
		"to the owner": func(f *fixture) { f.moveKey("key") },
		"to a later owner with a shorter log": func(f *fixture) {
			f.HandOff(catalogtest.GetAllSlots(), 3)
			f.moveKey("key")
		},
		"and the source is released": func(f *fixture) { f.releaseSlots(f.moveKey("key")) },
	} {
		t.Run(name, func(t *testing.T) {
			// From format version 6, the offset of set 3 puts its position above that of set 2, however short its log is.
			for _, format := range []clustermap.FormatVersion{clustermap.FormatVersion5, clustermap.NewestFormatVersion} {
				runAtFormat(t, 4, format, func(t *testing.T, f *fixture) {
					f.putVersion("key", "")
					f.startDecommission()
					for range 20 {
						f.putVersion("other", "")
					}
					require.NoError(t, f.readAroundMove(func() { move(f) }, func(client *catalogclient.Client) error {
						keys, err := f.listKeys(client, catalog.ListRequest{Prefix: "key", MaxEntries: 9})
						return checkKeys(keys, err, "key")
					}))
				})
			}
		})
	}
}
