package display

// ColumnKind tells a renderer how a column's cells may be laid out.
type ColumnKind string

// The kinds of columns.
const (
	ColumnName     ColumnKind = "name"     // short, never wrapped
	ColumnNumber   ColumnKind = "number"   // aligned to the right
	ColumnState    ColumnKind = "state"    // a state that has a colour
	ColumnFill     ColumnKind = "fill"     // a percentage that a bar can show
	ColumnProgress ColumnKind = "progress" // like ColumnFill, but a high value is good
	ColumnText     ColumnKind = "text"     // of any length; may be a user's
	ColumnNote     ColumnKind = "note"     // a sentence about the whole row; only as the last column
)

// Column describes one column of a Table.
type Column struct {
	Title string     `json:"title"`
	Kind  ColumnKind `json:"kind"`
}

// Table holds formatted cells, one for each column in each row. An empty cell does not apply.
type Table struct {
	Columns []Column   `json:"columns"`
	Rows    [][]string `json:"rows"`
}

// Statistic is one labelled value.
type Statistic struct {
	Label string `json:"label"`
	Value string `json:"value"`
}

func newTable(columns ...Column) Table { return Table{Columns: columns, Rows: [][]string{}} }

func (t *Table) addRow(cells ...string) { t.Rows = append(t.Rows, cells) }
