package extent

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/fault"
)

func TestExhaustedResourceIsNoVerdictOnData(t *testing.T) {
	for name, failure := range map[string]struct {
		operation drivetest.Operation
		err       error
	}{
		"descriptors": {drivetest.OperationOpen, syscall.EMFILE},
		"memory":      {drivetest.OperationRead, syscall.ENOMEM},
		"permission":  {drivetest.OperationOpen, syscall.EACCES},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				writer := c.writer.NewWriter(t.Context(), testSet, allSlots, 0)
				defer writer.Close()
				data := c.generateData(1 << 20)
				_, err := writer.Write(data)
				require.NoError(t, err)
				location, err := writer.Finish()
				require.NoError(t, err)
				c.commitBody(data, location)
				require.NoError(t, c.packBody(0, 1024))
				descriptor, err := c.registry.CloseExtent(
					t.Context(),
					testSet,
					location[0].Extent,
					CloseAtReferencedLength,
				)
				require.NoError(t, err)

				c.setFaultHooks(func(operation drivetest.Operation, _ string) error {
					if operation == failure.operation {
						return failure.err
					}
					return nil
				})
				require.ErrorIs(t, writer.Verify(), ErrUnavailable)
				// The scrub closes the cached descriptor of every shard, so the reads below must open them.
				shardErrors, err := c.maintainer.ScrubExtent(t.Context(), descriptor, skipPause)
				require.NoError(t, err)
				for member, shardErr := range shardErrors {
					require.Error(t, shardErr)
					require.NotErrorIs(t, shardErr, ErrVerificationFailed)
					_, err = c.maintainer.ListShards(t.Context(), member, 1, descriptor.ID)
					require.Error(t, err)
				}
				for _, body := range c.bodies {
					_, err = c.reader.ReadBody(t.Context(), testSet, body.location)
					require.ErrorIs(t, err, ErrUnavailable)
				}
				_, err = c.maintainer.RepairExtent(t.Context(), descriptor, RepairAll, skipRepairPause)
				require.ErrorIs(t, err, ErrUnavailable)

				c.setFaultHooks(nil)
				for member, status := range c.maintainer.GetStatuses(t.Context()) {
					require.NotZero(t, status.Incarnation, "the drive stays in service")
					require.Empty(t, status.Damaged)
					lengths, err := c.maintainer.ListShards(t.Context(), member, 1, descriptor.ID)
					require.NoError(t, err)
					require.Equal(t, descriptor.Length, lengths[descriptor.ID])
				}
				c.requireBodies(c.reader)
			})
		})
	}
}

// inodeLimitedFS reports that its filesystem has no free inode.
type inodeLimitedFS struct{ *drivetest.FS }

func (f inodeLimitedFS) GetUsage() (drive.Usage, error) {
	usage, err := f.FS.GetUsage()
	usage.TotalInodes, usage.AvailableInodes = 100_000, 3
	return usage, err
}

func TestFullDriveIsWrittenAroundAndNamed(t *testing.T) {
	for _, resource := range []string{"bytes", "inodes"} {
		t.Run(resource, func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				config := drivestore.DriveConfig{Set: testSet, Path: "/mnt/full", FS: inodeLimitedFS{c.drives[1]}}
				if resource == "bytes" {
					c.drives[1].SetCapacity(0)
					config.FS = c.drives[1]
				}
				require.NoError(t, c.servers[1].Attach(config))
				c.packBodies(20, 1024, 1)
				c.packBodies(20, 200_000, 2)
				_, err := c.streamBody(9<<20, nil)
				require.NoError(t, err)
				reports := c.faults.ListReports()
				require.Len(t, reports, 1)
				require.Equal(t, fault.DriveFull, reports[0].Kind)
				require.Equal(t, "/mnt/full", reports[0].Subject)
				require.Contains(t, reports[0].Cause, resource)
				c.requireBodiesWithout(0, 2)

				c.drives[1].SetCapacity(1 << 40)
				if resource == "inodes" {
					require.NoError(
						t,
						c.servers[1].Attach(drivestore.DriveConfig{Set: testSet, Path: config.Path, FS: c.drives[1]}),
					)
				}
				awaitReconnection()
				require.Empty(t, c.faults.ListReports())
				location, err := c.streamBody(1<<20, nil)
				require.NoError(t, err)
				descriptor, _, _ := c.registry.GetExtent(t.Context(), testSet, location[0].Extent)
				require.Len(t, descriptor.Layout.Members, 6)
			})
		})
	}
}
