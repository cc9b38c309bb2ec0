// Package syntax finds out what a PostgreSQL or MySQL statement may read, write and lock.
//
// The server has already validated each statement, so this is not a grammar of SQL. The lexer splits
// a text into statements and replaces their literals by indexes, which leaves the statement's shape.
// Each shape is parsed once: parentheses are nested, clauses are cut at their keywords, and of an
// expression only subqueries, function calls and comparisons of a column with constants are kept.
// Whatever does not fit gives KindUnknown, never a statement with a table missing.
//
// journal/sql-parser.md compares the libraries that were considered instead.
package syntax

import "reprise/internal/analysis/protocol"

// Kind is the type of a Statement.
type Kind uint8

// The kinds of statements.
const (
	KindUnknown    Kind = iota // it may read and write anything
	KindNoEffect               // it touches nothing that sessions share
	KindShowSchema             // SHOW TABLES, DESCRIBE and the like
	KindData                   // a query or a modification of Tables, with Calls
	KindDefinition             // it changes the schema, and perhaps Tables
	KindBegin
	KindCommit
	KindRollback
	KindPrepareTransaction
	KindFinishPrepared // COMMIT PREPARED
	KindSavepoint
	KindReleaseSavepoint
	KindRollbackToSavepoint
	KindSet
	KindDiscard // Name is "all" or "temp"
	KindUse
	KindListen
	KindLockTables
	KindUnlockTables
	KindPrepare // stores Prepared under Name
	KindExecute // runs the statement Name with Arguments
)

// Statement is what the shape of a statement shows. It is shared between connections and immutable.
type Statement struct {
	Kind Kind
	// RequestAction is what the statement adds to protocol.Request.Action.
	RequestAction    protocol.Action
	isBlock          bool // DO with a string
	trialConstraints protocol.TrialConstraints
	// Name is that of a savepoint, channel, database or prepared statement.
	Name string
	// Tables has an element for each reference to a table, at any depth.
	Tables []*Table
	// Results is the select list or RETURNING clause, if each returned row stands for rows of Tables.
	Results []Result
	// Calls are the calls of built-in functions that change shared or session state.
	Calls     []Call
	Settings  []Setting
	Arguments []Operand
	Prepared  *Statement
	// TemporaryTable is the name of the temporary table that the statement creates.
	TemporaryTable string
	// ShownSetting is the setting whose value the statement returns.
	ShownSetting string

	CallsUnknownFunction bool
	IsDroppedOnCommit    bool // of TemporaryTable
	DropsTemporaryTables bool // DROP TEMPORARY
	IsChained            bool // AND CHAIN
	TakesSnapshot        bool // WITH CONSISTENT SNAPSHOT
	// IsCompound marks a MySQL statement that may contain others. It extends to the end of the text.
	IsCompound bool
}

// Action is what a statement does to a Table.
type Action uint8

// The actions. The last three lock the whole table.
const (
	ActionRead Action = iota
	ActionInsert
	ActionUpdate
	ActionDelete
	ActionModify // any mixture of the three, as in MERGE
	ActionTruncate
	ActionAlter
	ActionDrop
)

// Lock is the mode in which a query locks what it reads.
type Lock uint8

// The lock modes.
const (
	LockNone Lock = iota
	LockShared
	LockExclusive
)

// Conflict is what an INSERT does with a row that exists.
type Conflict uint8

// The conflict actions.
const (
	ConflictFail Conflict = iota
	ConflictIgnore
	ConflictUpdate
	ConflictReplace
)

// Table is one reference to a table.
type Table struct {
	Schema, Name string
	// Conditions hold for every row that the statement uses or changes.
	Conditions []Condition
	// ConstantComparisons, which only MySQL statements have, must all hold for the statement to use any row, as in WHERE 1 = 0 and LIMIT 0.
	ConstantComparisons []ConstantComparison
	// Assignments are those of UPDATE, or of ConflictUpdate.
	Assignments []Assignment
	// Columns and Rows are those of INSERT ... VALUES. Either may be missing.
	Columns         []string
	Rows            [][]Operand
	ConflictColumns []string
	Limit           *Operand // nil if there is none

	Action   Action
	Lock     Lock
	Conflict Conflict
	// IsCounted means that the row count of the reply is 0 only if the statement used no row of the table.
	IsCounted bool
	// IsFiltered means that not every row that meets Conditions is counted, or not exactly once:
	// there are further predicates, a join, an offset or SKIP LOCKED.
	IsFiltered  bool
	SkipsLocked bool
}

// Operator is the comparison of a Condition.
type Operator uint8

// The operators. The bounds stand for both the strict and the inclusive comparison.
const (
	OperatorIn  Operator = iota // the column equals one of the Operands
	OperatorAny                 // the column equals an element of the only operand, an array
	OperatorIsNull
	OperatorMinimum
	OperatorMaximum
)

// Condition compares a column with constants.
type Condition struct {
	Column   string
	Operator Operator
	Operands []Operand
}

// ConstantComparison is `Left = Right` or, without IsEquality, `Left <> Right`.
type ConstantComparison struct {
	Left, Right Operand
	IsEquality  bool
}

// OperandKind is the type of an Operand.
type OperandKind uint8

// The kinds of operands.
const (
	OperandUnknown   OperandKind = iota // an expression
	OperandLiteral                      // Instance.Literals[Index]
	OperandParameter                    // the parameter with Index, from 0
	OperandNumber                       // Text; TRUE and FALSE are 1 and 0
	OperandWord                         // Text, such as the value of a setting
	OperandNull
	OperandDefault
	OperandInserted // the value that the INSERT proposed for the same column
)

// Operand is a constant of a statement.
type Operand struct {
	Text string
	// Function is the hash function that is applied to the argument of a Call, if any.
	Function   string
	Index      int
	Kind       OperandKind
	IsNegative bool
}

// Assignment is `Column = Operand` or, with a DeltaSign, `Column = Column ± Operand`.
type Assignment struct {
	Column    string
	Operand   Operand
	DeltaSign int64
	// IsRelative means that the new value is computed from the previous value of Column.
	IsRelative bool
	// Branches are the first alternatives of a relative CASE, IF or COALESCE. The first that applies gives the value.
	Branches []Branch
	// Parts are the paths in Column that a relative assignment sets, and ReplacesParts means that their values are not relative.
	Parts         []Operand
	ReplacesParts bool
	// SetsInsertID means that the value passes through LAST_INSERT_ID(), so the reply has it.
	SetsInsertID bool
}

// Branch applies to a row that meets Conditions, unless NonNull, which may be nil, is NULL.
type Branch struct {
	Conditions []Condition
	NonNull    *Operand
	IsRelative bool
}

// Result is one element of a select list.
type Result struct {
	Table  *Table // nil for an expression, or if the table is not known
	Column string
	IsStar bool
}

// Call is a call of a built-in function that has an effect.
type Call struct {
	Name      string
	Arguments []Operand
	// ResultIndex is the column with the result if the function is called exactly once, and otherwise -1.
	ResultIndex int
}

// The settings that change what a statement means, and the name that RESET ALL has.
const (
	SettingSearchPath       = "search_path"
	SettingIsolation        = "transaction_isolation"
	SettingDefaultIsolation = "default_transaction_isolation"
	SettingAll              = "all"
)

// Setting assigns a run-time parameter. Of a list, Value is the first element.
type Setting struct {
	Name    string
	Value   Operand
	IsLocal bool // until the end of the transaction
}
