class SeedPlans < ActiveRecord::Migration[6.1]
  class Plan < ActiveRecord::Base
    validates :name, uniqueness: true
  end

  class Tag < ActiveRecord::Base
  end

  def up
    create_table(:plans) { |t| t.string :name, null: false, index: { unique: true } }
    p %w[free team].map { |name| Plan.create!(name: name).id }
    p Plan.find_or_create_by!(name: "free").id
    Tag.create!(id: 100, name: "seeded")
  end
end
