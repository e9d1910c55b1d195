// Package gateway connects the inputs and outputs of a site to its forwarding engine.
package gateway
