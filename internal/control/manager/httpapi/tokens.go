package httpapi

import (
	"context"
	"crypto/rand"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/leader"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type createTokenInput struct {
	ChangeParameters
	Body api.TokenSpec
}

func (s *Server) registerTokenRoutes() {
	registerRead(s, api.RouteListTokens, "List tokens", listTokens)
	registerOperation(s, api.RouteCreateToken, describeCreation[api.Token](s, api.RouteCreateToken, "Create token"), createToken)
	register(s, api.RouteRevokeToken, "Revoke token", s.revokeToken)
}

func listTokens(cluster view.View, _ *ReadParameters) (api.TokenList, error) {
	return api.TokenList{Tokens: cluster.State.ListTokens()}, nil
}

func createToken(ctx context.Context, input *createTokenInput) (*output[api.Token], error) {
	request := admission.CreateToken{Spec: input.Body, Secret: rand.Text()}
	result, err := submitChange(ctx, input.DryRun, request, func(outcome leader.Outcome) *output[api.Token] {
		if outcome.Record != nil {
			return nil
		}
		token, _ := outcome.After.FindTokenByName(input.Body.Name)
		if input.DryRun {
			return &output[api.Token]{Status: http.StatusOK, Body: token.Token}
		}
		token.Secret = request.Secret
		return &output[api.Token]{Status: http.StatusCreated, Body: token.Token}
	})
	if result == nil && err == nil {
		err = api.NewProblem(api.ProblemConflict, "an earlier attempt has created token %s, and only its response held the secret; revoke it and create it again", input.Body.Name)
	}
	return result, err
}

func (s *Server) revokeToken(ctx context.Context, input *objectChange) (api.Token, error) {
	// A revocation cancels the token's requests, but a token that revokes itself must get the response.
	if input.ID == getActor(ctx) {
		ctx = context.WithoutCancel(ctx)
	}
	request := admission.RevokeToken{Name: input.ID, Signer: s.config.Credentials}
	return submitChange(ctx, input.DryRun, request, func(outcome leader.Outcome) api.Token {
		if outcome.Record != nil {
			return api.Token{TokenSpec: api.TokenSpec{Name: input.ID}}
		}
		token, _ := outcome.Before.FindTokenByName(input.ID)
		return token.Token
	})
}
