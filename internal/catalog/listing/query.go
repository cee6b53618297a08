package listing

import (
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// listPosition lies between two rows: before all rows of key or, if after is not
// zero, just after that record of key. key need not exist.
type listPosition struct {
	key   string
	after record.Sequence
}

func getPositionAfterKey(key string) listPosition { return listPosition{key: key + "\x00"} }

func getPositionAfterPrefix(prefix string) listPosition {
	if end := record.GetPrefixEnd([]byte(prefix)); end != nil {
		return listPosition{key: string(end)}
	}
	const longerThanAnyKey = 1025
	return listPosition{key: strings.Repeat("\xff", longerThanAnyKey)}
}

// compareSequences returns the order of two records of one key in a listing.
func compareSequences(m catalog.ListMode, a, b record.Sequence) int {
	if m == catalog.ListUploads || a.IsZero() || b.IsZero() {
		return a.Compare(b)
	}
	return b.Compare(a)
}

func comparePositions(m catalog.ListMode, a, b *listPosition) int {
	if order := strings.Compare(a.key, b.key); order != 0 {
		return order
	}
	return compareSequences(m, a.after, b.after)
}

// slotRoles selects the slots whose rows a set returns.
type slotRoles uint8

const (
	roleOwner  = slotRoles(catalog.SlotOwned)
	roleSource = slotRoles(catalog.SlotSealed)
)

func (r slotRoles) includes(status catalog.SlotStatus) bool { return r&slotRoles(status) != 0 }

// Query asks one set for the rows of its owned slots, its sealed slots, or both.
type Query struct {
	setRequest
	mode              catalog.ListMode
	Bucket            clustermap.BucketID
	AccessKey         string
	Grant             catalog.Grant
	SettingsRevision  uint64
	prefix, delimiter string
	start             listPosition
	entryCount        int // entries that the gateway needs from all sets together
	growth            int // multiplies the set's share of entryCount
}

// IsForOwner reports whether the query includes owned slots.
func (q *Query) IsForOwner() bool { return q.roles.includes(catalog.SlotOwned) }

// CheckSeal returns ErrReplicaBehind unless slots has the seal that the query requires.
func (q *Query) CheckSeal(slots catalog.SlotTable) error {
	if slots.GetState(q.sealedSlot).Epoch < q.sealEpoch {
		return catalog.ErrReplicaBehind
	}
	return nil
}

func (q *Query) encode() []byte {
	dst := codec.AppendUvarint(append(make([]byte, 0, 128), byte(q.mode), byte(q.roles)), q.Bucket)
	dst = codec.AppendUvarint(catalog.AppendCredential(dst, q.AccessKey, q.Grant), q.SettingsRevision)
	dst = q.start.appendTo(codec.AppendString(codec.AppendString(dst, q.prefix), q.delimiter))
	dst = codec.AppendUvarint(codec.AppendUvarint(codec.AppendBool(dst, true), q.entryCount), q.growth)
	return codec.AppendUvarint(codec.AppendUint16(dst, uint16(q.sealedSlot)), q.sealEpoch)
}

// DecodeQuery decodes the payload of OpList, OpListWithMajority and OpListSealed.
func DecodeQuery(payload []byte) (Query, error) {
	r := codec.NewReader(payload)
	var q Query
	q.mode, q.roles = catalog.ListMode(r.Byte()), codec.ReadEnum(r, "slot roles", roleOwner|roleSource)
	q.Bucket = clustermap.BucketID(r.Uvarint())
	q.AccessKey, q.Grant = catalog.ReadCredential(r)
	q.SettingsRevision = r.Uvarint()
	q.prefix, q.delimiter, q.start = r.String(), r.String(), readListPosition(r)
	r.Bool() // if false, the gateway discards the rows of an owner that has sources
	q.entryCount, q.growth = int(r.Size()), int(r.Size())
	q.sealedSlot, q.sealEpoch = clustermap.Slot(r.Uint16()), clustermap.Epoch(r.Uvarint())
	return q, r.Finish()
}

// decodeReply returns one page for each role of q.
func (q *Query) decodeReply(reply []byte) (pages []*setPage, err error) {
	r := codec.NewReader(reply)
	for _, roles := range q.listScannedRoles() {
		page := readSetPage(r)
		page.roles, page.position, page.receiptBounds = roles, r.Uvarint(), catalog.ReadReceiptBounds(r)
		if r.Err() != nil {
			break
		}
		pages = append(pages, page)
		if roles == roleOwner|roleSource {
			pages = append(pages, page.extractSealedRows())
		}
	}
	return pages, r.Finish()
}

// listScannedRoles returns the roles of each page in the reply. Two roles share one scan, unless there is a
// delimiter: the one row under a common prefix could then stand for only one of them.
func (q *Query) listScannedRoles() []slotRoles {
	if q.delimiter != "" && q.roles == roleOwner|roleSource {
		return []slotRoles{roleOwner, roleSource}
	}
	return []slotRoles{q.roles}
}

func (p *listPosition) appendTo(dst []byte) []byte {
	return record.AppendSequence(codec.AppendString(dst, p.key), p.after)
}

func readListPosition(r *codec.Reader) listPosition {
	return listPosition{r.String(), record.ReadSequence(r)}
}

type rowFlags uint8

const (
	rowTombstone rowFlags = 1 << iota
	rowCorrupt
	rowMarker
	rowNull
	rowTiered
	rowHasOlder // in ListLatest: the set stores older records of the key
	rowIsFinal  // no other set holds this record or a newer one
	rowImported
)

func selectRowFlag(isSet bool, flag rowFlags) rowFlags {
	if isSet {
		return flag
	}
	return 0
}

// listRow is one set's copy of a record, reduced to what a listing needs. Its
// position is the one just after it.
type listRow struct {
	listPosition
	slot     clustermap.Slot
	flags    rowFlags
	isSealed bool
	revision record.Sequence
	summary  record.Summary
	tiering  *record.Mutable
}

func (r *listRow) has(flags rowFlags) bool { return r.flags&flags != 0 }

// setPage is one set's answer to a Query. Under a common prefix it has only the
// first row that may prove the prefix to exist.
type setPage struct {
	slots       catalog.SlotTable // of the state from which the rows were read
	rows        []listRow
	isTruncated bool
	end         listPosition // of a truncated page: no row before it is missing

	roles         slotRoles
	round         int                   // of the listing in which the page was read
	position      uint64                // that the set's log had reached before
	receiptBounds catalog.ReceiptBounds // of the removals between the query's start and the page's end
}

// extractSealedRows turns a page of both roles into that of the owner, and returns that of the source.
func (page *setPage) extractSealedRows() *setPage {
	sealed, rows := *page, page.rows
	sealed.roles, sealed.rows, page.roles = roleSource, nil, roleOwner
	if page.slots.ComputeShare(catalog.SlotSealed) == 0 {
		return &sealed
	}
	page.rows = rows[:0]
	for index := range rows {
		if page.slots.GetState(rows[index].slot).Status == catalog.SlotSealed {
			sealed.rows = append(sealed.rows, rows[index])
		} else {
			page.rows = append(page.rows, rows[index])
		}
	}
	return &sealed
}

// setPageWriter encodes a setPage. Keys are stored together, so decoding allocates one string.
type setPageWriter struct {
	keys, rows []byte
	rowCount   int
}

func newSetPageWriter(rowLimit int) setPageWriter {
	const typicalKeyBytes, typicalRowBytes = 32, 48
	return setPageWriter{
		keys: make([]byte, 0, rowLimit*typicalKeyBytes), rows: make([]byte, 0, rowLimit*typicalRowBytes),
	}
}

func (w *setPageWriter) appendRow(objectKey []byte, sequence record.Sequence, value record.Value, flags rowFlags) {
	var mutable record.Mutable
	var err error
	if value.IsTiered() {
		mutable, err = value.DecodeMutable()
	}
	flags |= selectRowFlag(value.IsTombstone(), rowTombstone) |
		selectRowFlag(err != nil || !value.IsIntact(), rowCorrupt) |
		selectRowFlag(value.IsMarker(), rowMarker) | selectRowFlag(value.IsNull(), rowNull) |
		selectRowFlag(value.IsTiered(), rowTiered) |
		selectRowFlag(value.IsImported(), rowImported)
	w.rowCount++
	w.keys = append(w.keys, objectKey...)
	dst := record.AppendSequence(codec.AppendUvarint(w.rows, len(objectKey)), sequence)
	w.rows = append(codec.AppendUint16(dst, uint16(value.Slot())), byte(flags))
	if flags&(rowTombstone|rowCorrupt) != 0 {
		return
	}
	summary := value.DecodeSummary()
	dst = record.AppendSequence(w.rows, value.Revision())
	dst = append(codec.AppendUvarint(codec.AppendUint64(dst, uint64(summary.ModTime)), summary.Size), summary.MD5[:]...)
	w.rows = codec.AppendBool(append(codec.AppendUvarint(dst, summary.PartCount), byte(summary.Algorithm)),
		summary.Composite)
	if flags&rowImported != 0 {
		w.rows = summary.External.AppendTo(w.rows)
	}
	if flags&rowTiered != 0 {
		dst = codec.AppendString(codec.AppendString(w.rows, mutable.Remote.Tier), mutable.Remote.Object)
		w.rows = codec.AppendVarint(codec.AppendBool(dst, mutable.RestoreOngoing), mutable.RestoreExpiry)
	}
}

// appendTo appends the encoded page. end is nil unless the page is truncated.
func (w *setPageWriter) appendTo(dst []byte, slots catalog.SlotTable, end *listPosition) []byte {
	dst = codec.AppendUvarint(slices.Grow(dst, 256+len(w.keys)+len(w.rows)), len(slots))
	for _, state := range slots {
		dst = append(codec.AppendUint16(dst, uint16(state.Slots.Last)), byte(state.Status))
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, state.Epoch), len(state.Sources))
		for _, source := range state.Sources {
			dst = codec.AppendUvarint(codec.AppendUvarint(dst, source.Set), source.SealEpoch)
		}
	}
	dst = codec.AppendBool(dst, end != nil)
	if end != nil {
		dst = end.appendTo(dst)
	}
	return append(codec.AppendUvarint(codec.AppendBytes(dst, w.keys), w.rowCount), w.rows...)
}

func readSetPage(r *codec.Reader) *setPage {
	page := &setPage{slots: readListedSlots(r)}
	page.isTruncated = r.Bool()
	if page.isTruncated {
		page.end = readListPosition(r)
	}
	keys := r.String()
	page.rows = make([]listRow, min(r.Count(), maxSetPageRows))
	for index := range page.rows {
		keyLength := r.Size()
		if keyLength > int64(len(keys)) {
			r.Failf("listed key of %d bytes exceeds the remaining %d bytes", keyLength, len(keys))
			break
		}
		page.rows[index].key, keys = keys[:keyLength], keys[keyLength:]
		page.rows[index].readFields(r)
	}
	return page
}

func readListedSlots(r *codec.Reader) (slots catalog.SlotTable) {
	first := 0
	for range r.Count() {
		state := catalog.SlotState{
			Slots: clustermap.SlotRange{First: clustermap.Slot(first), Last: clustermap.Slot(r.Uint16())},
		}
		state.Status, state.Epoch = catalog.SlotStatus(r.Byte()), clustermap.Epoch(r.Uvarint())
		for range r.Count() {
			state.Sources = append(state.Sources, clustermap.Source{
				Set: clustermap.SetID(r.Uvarint()), SealEpoch: clustermap.Epoch(r.Uvarint()),
			})
		}
		slots, first = append(slots, state), int(state.Slots.Last)+1
	}
	if first != clustermap.SlotCount {
		r.Failf("slot table ends before slot %d", first)
	}
	return slots
}

func (r *listRow) readFields(fields *codec.Reader) {
	r.after, r.slot, r.flags = record.ReadSequence(fields), clustermap.Slot(fields.Uint16()), rowFlags(fields.Byte())
	if r.has(rowTombstone | rowCorrupt) {
		return
	}
	r.revision, r.summary.ModTime, r.summary.Size = record.ReadSequence(fields), int64(fields.Uint64()), fields.Size()
	copy(r.summary.MD5[:], fields.Raw(len(r.summary.MD5)))
	r.summary.PartCount, r.summary.Algorithm, r.summary.Composite = int(fields.Size()), record.ChecksumAlgorithm(
		fields.Byte()), fields.Bool()
	if r.has(rowImported) {
		r.summary.External = record.ReadExternal(fields)
	}
	if r.has(rowTiered) {
		r.tiering = &record.Mutable{Remote: record.Remote{Tier: fields.String(), Object: fields.String()}}
		r.tiering.RestoreOngoing, r.tiering.RestoreExpiry = fields.Bool(), fields.Varint()
	}
}
