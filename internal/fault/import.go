package fault

// KindImport is an import that is stalled or has failed versions. The subject is its bucket.
const KindImport Kind = "import"
