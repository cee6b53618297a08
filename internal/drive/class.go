package drive

import (
	"context"

	"github.com/poolstore/poolstore/internal/admission"
)

// Class is admission.Class.
type Class = admission.Class

// The classes of package admission.
const (
	ClassClient         = admission.ClassClient
	ClassCriticalRepair = admission.ClassCriticalRepair
	ClassUrgentRepair   = admission.ClassUrgentRepair
	ClassStaging        = admission.ClassStaging
	ClassRepair         = admission.ClassRepair
	ClassMove           = admission.ClassMove
	ClassCompaction     = admission.ClassCompaction
	ClassScrub          = admission.ClassScrub
	ClassCount          = admission.ClassCount
)

// GetRepairClass is admission.GetRepairClass.
func GetRepairClass(lostShards, parityShards int) Class {
	return admission.GetRepairClass(lostShards, parityShards)
}

// WithClass is admission.WithClass.
func WithClass(ctx context.Context, class Class) context.Context {
	return admission.WithClass(ctx, class)
}

// GetClass is admission.GetClass.
func GetClass(ctx context.Context) Class { return admission.GetClass(ctx) }
