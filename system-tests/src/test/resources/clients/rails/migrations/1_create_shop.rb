class CreateShop < ActiveRecord::Migration[6.1]
  def change
    create_table :customers, comment: "Who pays" do |t|
      t.string :email, null: false, index: { unique: true }
      t.text :name
      t.string :labels, array: true, default: []
      t.jsonb :settings, default: { "plan" => "free" }
      t.interval :grace, default: "P1DT2H"
      t.boolean :active, default: true, null: false
      t.integer :orders_count, default: 0, null: false
      t.timestamps
    end
    create_table :orders do |t|
      t.references :customer, null: false, foreign_key: true
      t.string :state, default: "open", limit: 20
      t.decimal :total, precision: 10, scale: 2, default: 0
      t.date :due_on
      t.integer :lock_version, default: 0
    end
    create_table :lines do |t|
      t.references :order, null: false, foreign_key: { on_delete: :cascade }
      t.integer :cents, null: false
      t.check_constraint "cents > 0", name: "positive"
    end
    create_table(:tags) { |t| t.string :name }
    create_join_table :orders, :tags do |t|
      t.index %i[order_id tag_id], unique: true
    end
  end
end
