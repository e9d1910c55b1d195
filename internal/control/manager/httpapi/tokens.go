package httpapi

import (
	"context"
	"crypto/rand"
	"net/http"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
)

type createTokenInput struct {
	ChangeParameters
	Body api.TokenSpec
}

func (s *Server) registerTokenRoutes() {
	registerRead(s, api.RouteListTokens, "List tokens", listTokens)
	registerOperation(s, api.RouteCreateToken, describeCreation[api.Token](s, api.RouteCreateToken, "Create token"), createToken)
	register(s, api.RouteRevokeToken, "Revoke token", revokeToken)
}

func listTokens(cluster view.View, _ *ReadParameters) (api.TokenList, error) {
	return api.TokenList{Tokens: cluster.State.ListTokens()}, nil
}

func createToken(ctx context.Context, input *createTokenInput) (*output[api.Token], error) {
	secret := rand.Text()
	outcome, err := input.submitRequest(ctx, admission.CreateToken{Spec: input.Body, Secret: secret})
	if err != nil {
		return nil, err
	}
	token, _ := outcome.After.FindTokenByName(input.Body.Name)
	if input.DryRun {
		return &output[api.Token]{Status: http.StatusOK, Body: token}, nil
	}
	token.Secret = secret
	return &output[api.Token]{Status: http.StatusCreated, Body: token}, nil
}

func revokeToken(ctx context.Context, input *objectChange) (api.Token, error) {
	outcome, err := input.submitRequest(ctx, admission.RevokeToken{Name: input.ID})
	if err != nil {
		return api.Token{}, err
	}
	token, _ := outcome.Before.FindTokenByName(input.ID)
	return token, nil
}
