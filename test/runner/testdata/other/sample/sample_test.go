// Package sample has the same name as another package.
package sample

import "testing"

func TestPassesInOtherPackage(*testing.T) {}
