#include "base/check.h"
#include "cli/command_registry.h"
#include "operations/cluster/host_file.h"
#include "operations/deployment/credentials.h"

namespace hulmesh {
namespace {

struct CredentialsArguments {
  std::string host_file;
  std::string output_directory;
};

int RunCredentials(const CredentialsArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  Require(!std::filesystem::exists(directory) || std::filesystem::is_empty(directory),
          "--output={} exists and is not empty", arguments.output_directory);
  CreateCredentials(directory, arguments.host_file.empty()
                                   ? std::vector<std::string>{}
                                   : ListHostIps(LoadHostFile(arguments.host_file)));
  fmt::print(
      "copy {} to each host and pass it to `hulmesh up` or `hulmesh rotate` as --credentials\n",
      directory.native());
  return 0;
}

CommandRunner DefineCredentials(CLI::App& command) {
  command.description("Create the secret and certificates that the hosts of one cluster share");
  command.footer("Example:\n  hulmesh credentials --output keys");
  const auto arguments = std::make_shared<CredentialsArguments>();
  command.add_option(
      "--host-file", arguments->host_file,
      "Name these hosts in the certificate, so that they can do without authority.key");
  command.add_option("--output", arguments->output_directory, "A new directory")->required();
  return [arguments] { return RunCredentials(*arguments); };
}

const CommandRegistration kRegistration("credentials", DefineCredentials);

}  // namespace
}  // namespace hulmesh
