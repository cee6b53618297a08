package watch

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/bench/report"
)

// SectorSize is the unit of st_blocks and of /proc/diskstats.
const SectorSize = 512

// readMachineCounters returns the kernel's totals since boot. They are zero without Linux's /proc.
func readMachineCounters(diskPath string) map[string]float64 {
	disk := ReadDeviceCounters(diskPath)
	counters := map[string]float64{
		report.DiskBusySeconds: float64(disk.IOsTotalTicks) / 1000,
		report.DiskOperations:  float64(disk.ReadIOs + disk.WriteIOs),
		report.DiskBytes:       float64(disk.ReadSectors+disk.WriteSectors) * SectorSize,
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		counters[report.MachineCPUSeconds] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		counters[report.StolenCPUSeconds] = cpu.Steal
		counters[report.KernelCPUSeconds] = cpu.System + cpu.IRQ + cpu.SoftIRQ
		counters[report.IdleCPUSeconds] = cpu.Idle + cpu.Iowait
	}
	for resource, counter := range map[string]string{"cpu": report.CPUWaitSeconds, "io": report.IOWaitSeconds} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			counters[counter] = float64(pressure.Some.Total) / 1e6
		}
	}
	if self, err := proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			counters[report.Retransmissions] = *snmp.RetransSegs
		}
	}
	// A sum would count the traffic of a bond or a tunnel twice.
	var busiest procfs.NetDevLine
	interfaces, _ := proc.NetDev()
	for name, line := range interfaces {
		if name != "lo" && line.TxBytes+line.RxBytes > busiest.TxBytes+busiest.RxBytes {
			busiest = line
		}
	}
	counters[report.SentBytes], counters[report.ReceivedBytes] = float64(busiest.TxBytes), float64(busiest.RxBytes)
	counters[report.Packets] = float64(busiest.TxPackets + busiest.RxPackets)
	return counters
}

// ReadDeviceCounters describes the block device that holds path. It returns zeros if there is none.
func ReadDeviceCounters(path string) blockdevice.IOStats {
	var status unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(path, &status) != nil {
		return blockdevice.IOStats{}
	}
	counters, _ := devices.ProcDiskstats()
	for _, device := range counters {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == uint64(status.Dev) {
			return device.IOStats
		}
	}
	return blockdevice.IOStats{}
}
