package statemachine

import (
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// One page of OpListBodilessVersions scans for about a tenth of a second, and has at most about 1 MB.
const maxBodilessScanRecords, maxBodilessVersions = 100_000, 1000

func serveListBodilessVersions(s *Store, after record.Key) (page catalog.BodilessVersions, err error) {
	scannedCount := 0
	err = s.GetLocalReader().ScanRecords(catalog.GetAllSlots(), after, func(key record.Key, value record.Value) bool {
		if key.Kind() == record.KindVersion && value.IsLive() && !value.HasLocation() && !value.IsTiered() && value.StoredSize() > 0 {
			page.Keys = append(page.Keys, slices.Clone(key))
		}
		if scannedCount++; scannedCount == maxBodilessScanRecords || len(page.Keys) == maxBodilessVersions {
			page.After = slices.Clone(key)
		}
		return page.After == nil
	})
	return page, err
}
