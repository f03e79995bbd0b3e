#include "programs/controller/election/term_proof.h"

#include <fmt/format.h>

namespace ferry::controller {
namespace {

std::string statement(const CellId& cell, const wire::TermProof& proof) {
  return fmt::format("ferry: I lead cell {} in term {}, named {}", cell.value, proof.term(),
                     proof.term_name());
}

}  // namespace

wire::TermProof prove_term(const net::Credentials& credentials, const CellId& cell, Term term,
                           const std::string& term_name) {
  wire::TermProof proof;
  proof.set_term(term.value);
  proof.set_term_name(term_name);
  auto [certificates_pem, signature] = credentials.sign(statement(cell, proof));
  proof.set_certificates_pem(std::move(certificates_pem));
  proof.set_signature(std::move(signature));
  return proof;
}

bool supersedes(const net::Credentials& credentials, const CellId& cell,
                const wire::TermProof& shown, const wire::TermProof& ours) {
  if (shown.term() < ours.term() || shown.term_name() == ours.term_name()) return false;
  const auto signer =
      credentials.signer_of(statement(cell, shown), {shown.certificates_pem(), shown.signature()});
  return signer && signer->kind == "controller";
}

}  // namespace ferry::controller
